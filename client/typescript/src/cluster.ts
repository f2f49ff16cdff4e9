// Finds the nodes, and carries a request from one to the next until it has an outcome.

import { addAbortListener, setMaxListeners } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import type { SecureContextOptions } from "node:tls";
import { Agent, buildConnector, type Dispatcher } from "undici";
import { errorOf, type Problem, Refused, TidelineError, Unknown } from "./errors.js";
import { type Parameters, refuseOthers } from "./model.js";

export interface Settings {
  user?: string;
  password?: string;
  /** A function is asked for each request, so it can renew the token. */
  token?: string | (() => string | Promise<string>);
  /** The authority to trust, as ca, and any cert and key of the client's. */
  tls?: SecureContextOptions;
  /** For how long a call goes on trying. The default is 30,000. */
  timeoutMs?: number;
  /** False keeps to the given URLs, for a client that cannot reach the members' own addresses. */
  discover?: boolean;
}

export interface Request {
  method: "GET" | "POST" | "PUT";
  path: string;
  parameters?: Parameters;
  headers?: Record<string, string>;
  /** Only appends have one, and only they can end as unknown. Whatever else is sent does no harm if it is left undone. */
  body?: Buffer;
  /** How long a node may rightly hold the request. */
  waitMs?: number;
  signal?: AbortSignal;
}

const clusterHeader = "tideline-cluster";
// A frozen node never answers, so each try has a limit, which grows whenever it is reached.
const patience = { first: 1500, growth: 1.5, longest: 60_000 };
const slowBytesPerMs = 4 << 10;
// A quiet stream of events has a comment every 5 seconds.
const longestSilence = 7000;
const membersLast = 60_000;

function shuffled(urls: string[]): string[] {
  return urls
    .map((url) => ({ url, luck: Math.random() }))
    .sort((a, b) => a.luck - b.luck)
    .map(({ url }) => url);
}

/** Marks the failures that come before any byte of a request is sent. */
function connector(tls: SecureContextOptions | undefined): buildConnector.connector {
  const connect = buildConnector({ ...tls, timeout: 10_000 });
  return (options, done) =>
    connect(options, (error, socket) => {
      if (!error) return done(null, socket);
      const isUntrusted = /CERT|SSL|SIGNATURE/.test((error as NodeJS.ErrnoException).code ?? "");
      done(new Refused(isUntrusted ? "untrusted" : "unavailable", `${options.host}: ${error.message}`, { cause: error }), null);
    });
}

export class Cluster {
  nodes: string[];
  identity?: string;
  isClosed = false;
  readonly agent: Agent;
  readonly #seeds: string[];
  readonly #scheme: string;
  readonly #settings: Settings;
  #discoveredAt = -Infinity;

  constructor(urls: string | readonly string[], settings: Settings) {
    const { user, password, token, tls, timeoutMs = 30_000, discover = true, ...others } = settings;
    refuseOthers(others, "a client's settings");
    this.#settings = { ...settings, timeoutMs, discover };
    this.#seeds = (typeof urls === "string" ? urls.split(",") : urls).map((url) => url.trim().replace(/\/+$/, ""));
    this.#scheme = this.#seeds.every((url) => url.startsWith("https://")) ? "https://" : "http://";
    if (this.#seeds.length === 0 || !this.#seeds.every((url) => url.startsWith(this.#scheme) && URL.canParse(url))) {
      throw new TypeError(`give one or more URLs, all with http:// or all with https://, unlike "${urls}"`);
    }
    if ((user === undefined) !== (password === undefined) || (user && token)) throw new TypeError("give a user and a password, or a token");
    if (this.#scheme === "http://" && (user || token || tls)) throw new TypeError("a password, a token or tls needs URLs with https://");
    if (!(timeoutMs > 0)) throw new TypeError("timeoutMs must be more than 0");
    this.nodes = shuffled(this.#seeds);
    this.agent = new Agent({ connect: connector(tls), keepAliveTimeout: 15_000 });
  }

  get renewsToken(): boolean {
    return typeof this.#settings.token === "function";
  }

  deadline(): number {
    return performance.now() + (this.#settings.timeoutMs ?? 0);
  }

  async close(): Promise<void> {
    this.isClosed = true;
    await this.agent.destroy();
  }

  async headers(): Promise<Record<string, string>> {
    const { user, password, token } = this.#settings;
    const headers: Record<string, string> = this.identity ? { [clusterHeader]: this.identity } : {};
    if (user) headers.authorization = `Basic ${Buffer.from(`${user}:${password}`).toString("base64")}`;
    if (token) headers.authorization = `Bearer ${(typeof token === "string" ? token : await token()).trim()}`;
    return headers;
  }

  /** Also finds a wrong address or password with a read, so that those never leave an append unknown. */
  async discover(deadline: number, signal?: AbortSignal): Promise<void> {
    if (performance.now() - this.#discoveredAt < membersLast) return;
    const until = this.identity ? deadline : Math.min(deadline, this.deadline());
    const status = await this.#carry<{ members: { http: string }[] }>({ method: "GET", path: "/v1/status", signal }, until);
    this.#discoveredAt = performance.now();
    const members = status.members.filter(({ http }) => http && this.#settings.discover).map(({ http }) => this.#scheme + http);
    const known = new Set([...this.#seeds, ...members]);
    this.nodes = [...new Set([...this.nodes.filter((url) => known.has(url)), ...shuffled([...known])])];
  }

  async call<Answer>(request: Request, deadline: number): Promise<Answer> {
    await this.discover(deadline, request.signal);
    return this.#carry(request, deadline);
  }

  async #carry<Answer>(request: Request, deadline: number): Promise<Answer> {
    const tries = new Tries(this, request, deadline);
    for (;;) {
      try {
        return (await (await tries.send()).json()) as Answer;
      } catch (trouble) {
        await tries.absorb(trouble);
      }
    }
  }
}

/** The tries of one request. Once any of them may have been saved, it can only end as saved or unknown. */
export class Tries {
  #url = "";
  #isInDoubt = false;
  #patience = patience.first;
  #failures = 0;
  #untrusted = 0;
  #hasRenewedToken = false;

  constructor(
    private readonly cluster: Cluster,
    private readonly request: Request,
    private deadline: number,
  ) {}

  renew(deadline: number): void {
    this.deadline = deadline;
    this.#patience = patience.first;
    this.#failures = this.#untrusted = 0;
    this.#hasRenewedToken = false;
  }

  /** Makes one try, and returns its answer's body if that is a success. */
  async send(): Promise<Dispatcher.ResponseData["body"]> {
    const { cluster, request } = this;
    if (cluster.isClosed) throw new Refused("closed", "the client has been closed");
    const headers = await cluster.headers().catch((cause) => {
      throw new Refused("unauthenticated", `there is no token: ${cause}`, { cause });
    });
    this.#url = cluster.nodes[0] ?? "";
    const limit = Math.min(this.#patience + (request.body?.length ?? 0) / slowBytesPerMs, Math.max(this.deadline - performance.now(), 10));
    // The node gives up first, since it may know that nothing was saved.
    const query = new URLSearchParams([...(request.parameters ?? []), ["timeout", `${Math.ceil(limit * 0.75)}ms`]]);
    const { origin, pathname } = new URL(this.#url);
    const heldMs = Math.ceil(limit + (request.waitMs ?? 0));
    const response = await this.#within(heldMs, {
      origin,
      path: `${pathname.replace(/\/$/, "")}${request.path}?${query}`,
      method: request.method,
      headers: { ...headers, ...request.headers },
      body: request.body,
      bodyTimeout: Math.max(heldMs, longestSilence),
      blocking: true,
    });
    const identity = response.headers[clusterHeader];
    if (response.statusCode === 200 && typeof identity === "string") {
      cluster.identity ??= identity;
      return response.body;
    }
    if (identity && response.headers["content-type"] === "application/json") throw errorOf((await response.body.json()) as Problem);
    const mayPass = response.statusCode >= 500 || [408, 429].includes(response.statusCode);
    const said = (await response.body.text()).slice(0, 200).trim();
    throw new Unknown(mayPass ? "unknown" : "not_tideline", `${this.#url} answered ${response.statusCode}, and not as Tideline: ${said}`);
  }

  /** Races the answer against the clock, since an abort does not end a request that is still connecting. */
  async #within(limitMs: number, options: Dispatcher.RequestOptions): Promise<Dispatcher.ResponseData> {
    const { signal } = this.request;
    signal?.throwIfAborted();
    const ending = new AbortController();
    const timer = setTimeout(() => ending.abort(new Unknown("unknown", `${this.#url}: no answer in time`)), limitMs);
    // AbortSignal.any would keep every try for as long as a job's signal lives.
    if (signal) setMaxListeners(0, signal);
    const listener = signal && addAbortListener(signal, () => ending.abort(signal.reason));
    const stopListening = () => listener?.[Symbol.dispose]();
    try {
      const aborted = new Promise<never>((_, reject) => ending.signal.addEventListener("abort", () => reject(ending.signal.reason)));
      const response = await Promise.race([this.cluster.agent.request({ ...options, signal: ending.signal }), aborted]);
      response.body.once("close", stopListening);
      return response;
    } catch (trouble) {
      stopListening();
      throw trouble;
    } finally {
      clearTimeout(timer);
    }
  }

  /** Readies the next try, or throws the request's outcome. */
  async absorb(trouble: unknown): Promise<void> {
    this.request.signal?.throwIfAborted();
    const error = this.#classify(trouble);
    this.#isInDoubt ||= error instanceof Unknown && this.request.body !== undefined;
    const { nodes } = this.cluster;
    let mayPass =
      ["unavailable", "busy", "unknown"].includes(error.reason) || (error.reason === "untrusted" && ++this.#untrusted < nodes.length);
    // It may have expired during the try.
    if (error.reason === "unauthenticated" && this.cluster.renewsToken && !this.#hasRenewedToken) mayPass = this.#hasRenewedToken = true;
    if (mayPass) {
      if (nodes[0] === this.#url) nodes.push(...nodes.splice(0, 1));
      if (!error.cause) this.#patience = Math.min(this.#patience * patience.growth, patience.longest);
      this.#failures = Math.min(this.#failures + 1, 6);
      const pause = (2 + 2 * Math.random()) * 2 ** this.#failures;
      if (performance.now() + 2 * pause < this.deadline) return sleep(pause);
    }
    if (this.#isInDoubt && error instanceof Refused) {
      throw new Unknown("unknown", `an earlier try may have been saved, and the last was refused as ${error.message}`);
    }
    if (!this.#isInDoubt && error instanceof Unknown)
      throw new Refused(mayPass ? "unavailable" : error.reason, error.detail, { cause: error.cause });
    throw error;
  }

  #classify(trouble: unknown): TidelineError {
    if (trouble instanceof TidelineError) return trouble;
    if ((trouble as NodeJS.ErrnoException).code === "UND_ERR_INVALID_ARG") return new Refused("invalid", String(trouble));
    return new Unknown("unknown", `${this.#url}: ${trouble}`, { cause: trouble });
  }
}
