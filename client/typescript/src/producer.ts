import { setImmediate as nextTurn } from "node:timers/promises";
import type { Appender } from "./appender.js";
import { type Encoded, encode, type NewRecord } from "./model.js";

const batchBytes = 4 << 20;
const mostWaiting = 4;
const mostInFlight = 3;
// Appends share the link, and on a slow one three would all run out of time. So they overlap only after one went this fast.
const fastBytesPerMillisecond = 8 << 10;

interface Batch {
  entries: Encoded["fields"][];
  size: number;
}

/** Appends many records in order, in batches. It stops at its first failure, so what is saved has no gaps. */
export class Producer {
  readonly #appender: Appender;
  readonly #sending: Set<Producer>;
  readonly #waiting: Batch[] = [];
  readonly #watchers: (() => void)[] = [];
  #offered = 0;
  #saved = 0;
  #window = 1;
  #failure: unknown;

  /** It is among the sending while it has records on their way, or a failure that nobody has been told of. */
  constructor(appender: Appender, sending: Set<Producer>) {
    this.#sending = sending;
    this.#appender = appender;
  }

  /** How many of the first records are known to be saved. After Unknown, some of the next may be too. */
  get saved(): number {
    return this.#saved;
  }

  /** Queues the record at once, so the order is that of the calls. Await it, which holds you back while the queue is long. */
  async send(record: NewRecord): Promise<void> {
    this.#checkFailure();
    const { fields, size } = encode(record);
    const last = this.#waiting.at(-1);
    if (last && last.size + size <= batchBytes) {
      last.entries.push(fields);
      last.size += size;
    } else {
      this.#waiting.push({ entries: [fields], size });
    }
    this.#offered++;
    if (!this.#sending.has(this)) void this.#sendAll();
    while (this.#waiting.length > mostWaiting) await this.#progress();
  }

  /** Waits until all that was sent is saved. */
  async flush(): Promise<void> {
    for (const offered = this.#offered; this.#saved < offered;) await this.#progress();
  }

  #checkFailure(): void {
    if (!this.#failure) return;
    this.#sending.delete(this);
    throw this.#failure;
  }

  #progress(): Promise<void> {
    this.#checkFailure();
    return new Promise((wake) => this.#watchers.push(wake));
  }

  async #sendAll(): Promise<void> {
    this.#sending.add(this);
    await nextTurn();
    try {
      await this.#appender.pipeline((begin) => this.#sendBy(begin));
    } catch (failure) {
      this.#failure = failure;
    }
    this.#wake();
  }

  async #sendBy(begin: (fields: object) => Promise<unknown>): Promise<void> {
    const flights: Promise<number>[] = [];
    for (;;) {
      for (const { entries, size } of this.#waiting.splice(0, Math.max(this.#window - flights.length, 0))) {
        const due = performance.now() + size / fastBytesPerMillisecond;
        const saving = begin({ entries }).then(() => {
          this.#window = performance.now() < due ? mostInFlight : 1;
          return entries.length;
        });
        saving.catch(() => {}); // Only the first failure is told.
        flights.push(saving);
      }
      const first = flights.shift();
      if (!first) break;
      this.#wake();
      this.#saved += await first;
    }
    this.#sending.delete(this);
  }

  #wake(): void {
    for (const wake of this.#watchers.splice(0)) wake();
  }
}
