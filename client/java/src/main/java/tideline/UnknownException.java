package tideline;

/** The append may be in the log, or may get there yet. */
public final class UnknownException extends TidelineException {
  private static final long serialVersionUID = 1;

  UnknownException(String reason, String detail, Throwable cause) {
    super(reason, detail, cause);
  }
}
