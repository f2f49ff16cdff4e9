// Numbers appends, so that each is saved at most once however often it is sent.

import { Encoder } from "cbor-x";
import type { Cluster, Request } from "./cluster.js";
import { Refused } from "./errors.js";
import type { Receipt } from "./model.js";

const mostAtOnce = 256;
const largestBody = 16 << 20;
// The cluster may end a client ID that has been idle for 5.6 minutes.
const laneLasts = 240_000;
const cbor = new Encoder({ useRecords: false, tagUint8Array: false });

export function appendRequest(fields: object, headers: Request["headers"] = {}): Request {
  const body = cbor.encode(fields);
  // A node would hang up on it, which would leave it unknown.
  if (body.length > largestBody) throw new Refused("too_large", `an append has at most 8 MiB, and this has ${body.length} bytes`);
  return { method: "POST", path: "/v1/append", headers: { ...headers, "content-type": "application/cbor" }, body };
}

/** A client ID, which carries one append at a time, or one producer's. */
interface Lane {
  client: string;
  lastSequence: bigint;
  usedAt: number;
}

export class Appender {
  readonly #idle: Lane[] = [];
  readonly #waiting: (() => void)[] = [];
  #busy = 0;

  constructor(private readonly cluster: Cluster) {}

  async append(fields: object, idempotencyKey?: string): Promise<Receipt> {
    if (idempotencyKey !== undefined && !/^[!-~]+$/.test(idempotencyKey)) {
      throw new TypeError("an idempotency key is ASCII with no spaces, since it travels in a header");
    }
    const deadline = this.cluster.deadline();
    // Those ahead end by earlier deadlines.
    if (++this.#busy > mostAtOnce) await new Promise<void>((begin) => this.#waiting.push(begin));
    try {
      // A try with no time for its answer could only end as unknown.
      if (performance.now() > deadline) {
        throw new Refused("busy", `its time ran out behind other appends, of which ${mostAtOnce} are sent at once`);
      }
      const { index, offset } = await (idempotencyKey === undefined
        ? this.#numbered(fields, deadline)
        : this.cluster.call<Receipt>(appendRequest(fields, { "idempotency-key": idempotencyKey }), deadline));
      return { index, offset };
    } finally {
      this.#busy--;
      this.#waiting.shift()?.();
    }
  }

  /** Lends a way to begin appends that are saved in order. None is saved after one that fails, since that leaves a gap. */
  async pipeline(use: (begin: (fields: object) => Promise<unknown>) => Promise<void>): Promise<void> {
    const lane = await this.#takeLane(this.cluster.deadline());
    const failed = new AbortController();
    try {
      await use(async (fields) => {
        lane.usedAt = performance.now();
        const request = appendRequest({ ...fields, client: lane.client, sequence: ++lane.lastSequence });
        return this.cluster.call({ ...request, parameters: [["wait", "1s"]], signal: failed.signal }, this.cluster.deadline());
      });
    } catch (failure) {
      failed.abort();
      throw failure;
    }
    this.#idle.push(lane);
  }

  /** A lane whose append is unknown is dropped, since its number may or may not be taken. */
  async #numbered(fields: object, deadline: number): Promise<Receipt> {
    const lane = await this.#takeLane(deadline);
    const next = { client: lane.client, lastSequence: lane.lastSequence + 1n, usedAt: performance.now() };
    try {
      const receipt = await this.cluster.call<Receipt>(
        appendRequest({ ...fields, client: lane.client, sequence: next.lastSequence }),
        deadline,
      );
      this.#idle.push(next);
      return receipt;
    } catch (error) {
      const spoilers = ["client_retired", "not_issued", "sequence_gap", "sequence_conflict"];
      if (error instanceof Refused && !spoilers.includes(error.reason)) this.#idle.push(lane);
      throw error;
    }
  }

  async #takeLane(deadline: number): Promise<Lane> {
    const now = performance.now();
    for (let lane = this.#idle.pop(); lane; lane = this.#idle.pop()) {
      if (now - lane.usedAt < laneLasts) return lane;
    }
    const { client } = await this.cluster.call<{ client: string }>({ method: "POST", path: "/v1/clients" }, deadline);
    return { client, lastSequence: 0n, usedAt: now };
  }
}
