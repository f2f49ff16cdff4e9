import { Appender } from "./appender.js";
import { Cluster, type Settings } from "./cluster.js";
import { type Handler, runJob } from "./job.js";
import {
  asQuery,
  type Entry,
  encode,
  type NewRecord,
  nameOf,
  type Parameters,
  plain,
  type Query,
  type Receipt,
  refuseOthers,
} from "./model.js";
import { Producer } from "./producer.js";
import { entriesOf } from "./reading.js";

export type { Handler };

export interface AppendOptions {
  /** Save only if each of these streams ends at its offset. */
  ifNextOffsets?: Readonly<Record<string, number>> | ReadonlyMap<string, number>;
  /** With it, the append is also saved only once if any process of this user repeats the call within a day. */
  idempotencyKey?: string;
}

export interface JobOptions {
  /** The most that the handler is given at once. The default is 1,000. */
  maxEntries?: number;
}

/** A cluster's client. Calls go on through failures, and throw Refused or Unknown. */
export class Client {
  readonly #cluster: Cluster;
  readonly #appender: Appender;
  readonly #sending = new Set<Producer>();

  constructor(urls: string | readonly string[], settings: Settings = {}) {
    this.#cluster = new Cluster(urls, settings);
    this.#appender = new Appender(this.#cluster);
  }

  /** Flushes the producers, and then ends the calls in progress: with Refused, or with Unknown if an append was on its way. */
  async close(): Promise<void> {
    const outcomes = await Promise.allSettled([...this.#sending].map((producer) => producer.flush()));
    await this.#cluster.close();
    for (const outcome of outcomes) if (outcome.status === "rejected") throw outcome.reason;
  }

  /** Saves the records together, and at most once. */
  async append(records: NewRecord | readonly NewRecord[], options: AppendOptions = {}): Promise<Receipt> {
    const { ifNextOffsets = {}, idempotencyKey, ...others } = plain(options, "an append's options");
    refuseOthers(others, "an append's options");
    const offsets: [string, number][] =
      ifNextOffsets instanceof Map ? [...ifNextOffsets] : Object.entries(plain(ifNextOffsets, "ifNextOffsets"));
    const conditions = offsets.map(([stream, offset]) => ({ stream: nameOf(stream), next_offset: BigInt(offset) }));
    const entries = [records].flat().map((record) => encode(record).fields);
    return this.#appender.append({ entries, if: conditions }, idempotencyKey);
  }

  producer(): Producer {
    return new Producer(this.#appender, this.#sending);
  }

  /** Where the streams end, linearizably and at one instant. */
  async nextOffsets(...streams: string[]): Promise<Record<string, number>> {
    const parameters: Parameters = streams.map((name) => ["stream", nameOf(name)]);
    const end = await this.#cluster.call<{ next_offsets: Record<string, number> }>(
      { method: "GET", path: "/v1/end", parameters },
      this.#cluster.deadline(),
    );
    return end.next_offsets;
  }

  /** The entries up to the present end of the log, in its order. A string names one stream. */
  read(query: Query | string): AsyncGenerator<Entry, void> {
    return entriesOf(this.#cluster, asQuery(query), true);
  }

  /** Like read, but goes on with each new entry, through any outage. */
  follow(query: Query | string): AsyncGenerator<Entry, void> {
    return entriesOf(this.#cluster, asQuery(query), false);
  }

  /**
   * Gives the handler each entry, and saves its output exactly once. The cursor of this name keeps the place.
   * The handler may see an entry again. It runs until the query's signal is aborted, the handler throws, or a refusal is final.
   */
  async process(name: string, query: Query | string, handler: Handler, options: JobOptions = {}): Promise<never> {
    const { maxEntries = 1000, ...others } = plain(options, "a job's options");
    refuseOthers(others, "a job's options");
    return runJob(this.#cluster, nameOf(name), asQuery(query), handler, maxEntries);
  }
}
