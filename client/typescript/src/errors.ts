/** A call that did not succeed. The reasons are those of docs/http.md. */
export class TidelineError extends Error {
  constructor(
    readonly reason: string,
    readonly detail: string,
    options?: ErrorOptions,
  ) {
    super(`${reason}: ${detail}`, options);
    this.name = new.target.name;
  }
}

/** The call changed nothing, and never will. */
export class Refused extends TidelineError {
  readonly outcome = "refused";
}

/** The append may be in the log, or may get there yet. */
export class Unknown extends TidelineError {
  readonly outcome = "unknown";
}

/** A stream does not end where the append expected. */
export class ConditionFailed extends Refused {
  constructor(
    detail: string,
    readonly stream: string,
    readonly nextOffset: number,
  ) {
    super("condition_failed", detail);
  }
}

export interface Problem {
  outcome: string;
  reason: string;
  detail: string;
  stream: string;
  next_offset: number;
}

export function errorOf(problem: Problem): TidelineError {
  if (problem.outcome !== "refused") return new Unknown(problem.reason, problem.detail);
  if (problem.reason === "condition_failed") return new ConditionFailed(problem.detail, problem.stream, problem.next_offset);
  return new Refused(problem.reason, problem.detail);
}
