package tideline;

/** A stream does not end where the append expected. */
public final class ConditionFailedException extends RefusedException {
  private static final long serialVersionUID = 1;

  private final String stream;
  private final long nextOffset;

  ConditionFailedException(String detail, String stream, long nextOffset) {
    super("condition_failed", detail, null);
    this.stream = stream;
    this.nextOffset = nextOffset;
  }

  public String stream() {
    return stream;
  }

  public long nextOffset() {
    return nextOffset;
  }
}
