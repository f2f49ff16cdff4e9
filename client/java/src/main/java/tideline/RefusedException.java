package tideline;

/** The call changed nothing, and never will. */
public sealed class RefusedException extends TidelineException permits ConditionFailedException {
  private static final long serialVersionUID = 1;

  RefusedException(String reason, String detail, Throwable cause) {
    super(reason, detail, cause);
  }

  /** Sets the thread's flag again, for the caller to find. */
  static RefusedException interrupted(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new RefusedException("interrupted", "the thread was interrupted", cause);
  }
}
