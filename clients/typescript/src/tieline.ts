// The Tieline client for browsers and Node.js. The console's tieline.js is compiled from src/tieline.ts by `npm run build`.

export type ViewValue = Readonly<Record<string, number | null>>;

/** One read of a copy. `version` and `value` are null until a row arrives, and while the view does not exist. */
export interface View {
  view: string;
  version: number | null;
  status: "fresh" | "degraded" | "stale";
  reason: string | null;
  age_ms: number | null;
  estimated_age_ms: number | null;
  value: ViewValue | null;
}

export interface IngestResult {
  saved_count: number;
  duplicate_count: number;
  errors: { index: number; result: "retry" | "rejected"; reason: string; message?: string }[];
}

export interface ClientOptions {
  token?: string;
  /** The minimum time between updates, at most 500. */
  intervalMs?: number;
  /** Node.js before 22 has no global WebSocket; pass that of the `ws` package. */
  WebSocket?: typeof WebSocket;
}

interface Proof {
  time_ms: number | null;
  reason: string;
  estimated_unix_ms?: number | null;
}

type Message =
  | { type: "hello"; protocol_version: number; cluster_id: string; stale_after_ms: number }
  | ({ type: "proof"; group: string } & Proof)
  | { type: "link"; id: number; group: string | null }
  | { type: "row"; id: number; version: number; degraded: boolean; topology_changing: boolean; value: ViewValue }
  | { type: "gone"; id: number }
  | { type: "credit_request"; id: number }
  | { type: "error"; id: number | null; message: string };

interface Copy {
  view: string;
  listener: () => void;
  row: { version: number; degraded: boolean; topology_changing: boolean; value: ViewValue } | null;
  /** Shared by the copies of one proof group, and replaced in place. */
  group: { proof: Proof };
  refusal: string | null;
}

export interface Subscription {
  /** Returns the copy with its status and age at this moment. */
  read(): View;
  close(): void;
}

const NO_PROOF: Proof = { time_ms: null, reason: "owner_unreachable" };
const DRIFT_FACTOR = 1.002;
const UPTIME_RESOLUTION_MS = 10;
const SILENCE_TIMEOUT_MS = 1000;
const CONNECT_TIMEOUT_MS = 2000;
const REQUEST_TIMEOUT_MS = 10_000;

interface NodeProcess {
  platform: string;
  getBuiltinModule?(name: string): { uptime(): number };
}

/** Linux's uptime includes sleep and never steps. A browser has no such clock. */
const nodeProcess = (globalThis as { process?: NodeProcess }).process;
const operatingSystem = nodeProcess?.platform === "linux" ? nodeProcess.getBuiltinModule?.("node:os") : undefined;

/** Never goes back, and includes the time that the machine slept. */
class Clock {
  private monotonicMs = performance.now();
  private skippedMs = 0;
  private wallMs = Date.now();
  private uptimeOffsetMs = this.readUptimeOffsetMs();
  private uptimeReadMs = this.monotonicMs;

  private readUptimeOffsetMs(): number {
    return operatingSystem ? operatingSystem.uptime() * 1000 - performance.now() : 0;
  }

  /** Returns an upper bound of the sleep that the uptime has gained since the last nonzero result. */
  private measureSleepMs(): number {
    const gainMs = this.readUptimeOffsetMs() - this.uptimeOffsetMs;
    if (gainMs <= 2 * UPTIME_RESOLUTION_MS) return 0;
    this.uptimeOffsetMs += gainMs;
    return gainMs + UPTIME_RESOLUTION_MS;
  }

  readMs(): number {
    const monotonicMs = performance.now();
    const wallMs = Date.now();
    let excessMs = wallMs - this.wallMs - (monotonicMs - this.monotonicMs);
    if (Math.abs(excessMs) > 2 || monotonicMs - this.uptimeReadMs >= UPTIME_RESOLUTION_MS) {
      this.uptimeReadMs = monotonicMs;
      excessMs = Math.max(excessMs, this.measureSleepMs());
    }
    // The wall clock has whole milliseconds, so a smaller excess is rounding.
    this.skippedMs += excessMs > 2 ? excessMs : 0;
    this.monotonicMs = monotonicMs;
    this.wallMs = wallMs;
    return monotonicMs + this.skippedMs;
  }
}

/** Reads and writes through any of the given nodes, and moves to the next one when a node fails. */
export class Client {
  private readonly urls: string[];
  private readonly clock = new Clock();
  private readonly copies = new Map<number, Copy>();
  private groups = new Map<string, { proof: Proof }>();
  private socket: WebSocket | null = null;
  private timer: ReturnType<typeof setInterval> | undefined;
  private urlIndex = 0;
  private nextId = 1;
  private deadlineMs = 0;
  private lastFrameMs = -Infinity;
  private staleAfterMs = 1000;
  private clusterId: string | null = null;

  constructor(
    urls: string | string[],
    private readonly options: ClientOptions = {},
  ) {
    this.urls = [urls].flat();
    if (this.urls.length === 0) throw new Error("urls must name at least one node");
  }

  /** Opens a link to `view`, such as "region/R1". `listener` runs after each new version; staleness needs no message, so poll `read` too. */
  subscribe(view: string, listener: (view: View) => void = () => {}): Subscription {
    const id = this.nextId++;
    const copy: Copy = {
      view,
      listener: () => listener(this.readCopy(copy)),
      row: null,
      group: { proof: NO_PROOF },
      refusal: null,
    };
    this.copies.set(id, copy);
    if (this.timer === undefined) {
      this.timer = setInterval(() => this.checkConnection(), 100);
      this.connect();
    }
    this.send([{ type: "subscribe", id, view }]);
    return {
      read: () => this.readCopy(copy),
      close: () => {
        copy.group = { proof: copy.group.proof };
        if (this.copies.delete(id)) this.send([{ type: "unsubscribe", id }]);
        if (this.copies.size === 0) this.close();
      },
    };
  }

  /** Returns whether the node has sent a frame within the last second. */
  isConnected(): boolean {
    return this.clock.readMs() - this.lastFrameMs < SILENCE_TIMEOUT_MS;
  }

  /** Posts events once. Resending those with the result "retry", or all after an exception, is always safe. */
  async postEvents(collection: string, events: object[]): Promise<IngestResult> {
    return this.request(`/v1/${encodeURIComponent(collection)}`, JSON.stringify(events));
  }

  /** Sends a GET request, or a POST with `body`. Throws on a problem reply, with the HTTP status as the error's cause. */
  async request<T>(path: string, body?: string): Promise<T> {
    const headers: Record<string, string> = body === undefined ? {} : { "Content-Type": "application/json" };
    if (this.options.token) headers.Authorization = `Bearer ${this.options.token}`;
    const url = this.createUrl(path);
    const response = await fetch(url, {
      method: body === undefined ? "GET" : "POST",
      headers,
      body,
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    }).catch((error) => {
      this.urlIndex++;
      throw error;
    });
    const content = await response.json();
    if (response.headers.get("Content-Type")?.includes("problem+json"))
      throw new Error(content.detail, { cause: response.status });
    return content;
  }

  /** Ends all subscriptions. Their copies stay readable and turn stale. */
  close(): void {
    clearInterval(this.timer);
    this.timer = undefined;
    this.copies.clear();
    this.disconnect();
  }

  private createUrl(path: string): URL {
    return new URL(path, this.urls[this.urlIndex % this.urls.length]);
  }

  private readCopy({ view, row, group, refusal }: Copy): View {
    const proof = row ? group.proof : NO_PROOF;
    const ageMs = proof.time_ms === null ? null : Math.ceil((this.clock.readMs() - proof.time_ms) * DRIFT_FACTOR);
    const expired = ageMs === null || ageMs > this.staleAfterMs;
    const rowReason = row?.topology_changing ? "topology_changing" : null;
    return {
      view,
      version: row?.version ?? null,
      status: expired || rowReason ? "stale" : row?.degraded ? "degraded" : "fresh",
      reason: expired ? (refusal ?? rowReason ?? (this.isConnected() ? proof.reason : NO_PROOF.reason)) : rowReason,
      age_ms: ageMs,
      estimated_age_ms: proof.estimated_unix_ms ? Math.max(0, Date.now() - proof.estimated_unix_ms) : null,
      value: row?.value ?? null,
    };
  }

  private checkConnection(): void {
    if (this.socket === null || this.clock.readMs() > this.deadlineMs) {
      this.urlIndex++;
      this.connect();
    }
  }

  private connect(): void {
    this.disconnect();
    const url = this.createUrl("/v1/links");
    url.protocol = url.protocol.replace("http", "ws");
    if (this.options.token) url.searchParams.set("access_token", this.options.token);
    if (this.options.intervalMs) url.searchParams.set("interval_ms", String(this.options.intervalMs));
    const socket = new (this.options.WebSocket ?? WebSocket)(url);
    this.socket = socket;
    this.groups = new Map();
    this.deadlineMs = this.clock.readMs() + CONNECT_TIMEOUT_MS;
    socket.onopen = () => {
      this.send([{ type: "credit", token_ms: this.clock.readMs() }]);
      for (const [id, { view, row }] of this.copies)
        this.send([{ type: "subscribe", id, view, version: row?.version }]);
    };
    socket.onmessage = (event) => this.applyFrame(JSON.parse(event.data));
    socket.onerror = () => {};
    socket.onclose = () => this.disconnect();
  }

  private disconnect(): void {
    if (this.socket) {
      this.socket.onopen = this.socket.onmessage = this.socket.onclose = null;
      this.socket.close();
      this.socket = null;
    }
  }

  private send(messages: object[]): void {
    if (this.socket && this.socket.readyState === this.socket.OPEN) this.socket.send(JSON.stringify(messages));
  }

  private applyFrame(messages: Message[]): void {
    this.lastFrameMs = this.clock.readMs();
    this.deadlineMs = this.lastFrameMs + SILENCE_TIMEOUT_MS;
    const changed = new Set<Copy>();
    for (const message of messages) {
      if (message.type === "hello") {
        if (!this.acceptHello(message)) return;
      } else if (message.type === "proof") {
        this.getGroup(message.group).proof = message;
      } else if (message.type === "credit_request") {
        this.send([{ type: "credit", id: message.id, token_ms: this.clock.readMs() }]);
      } else {
        const copy = this.copies.get(message.id ?? -1);
        if (copy && message.type === "link") {
          copy.group = message.group === null ? { proof: copy.group.proof } : this.getGroup(message.group);
        } else if (copy && ["row", "gone", "error"].includes(message.type)) {
          copy.row = message.type === "row" ? message : null;
          copy.refusal = message.type === "row" ? null : message.type === "error" ? message.message : "not_found";
          changed.add(copy);
        }
      }
    }
    for (const copy of changed) copy.listener();
  }

  /** Versions of another cluster are not comparable, so its connection starts again without copies. */
  private acceptHello(hello: Extract<Message, { type: "hello" }>): boolean {
    const sameCluster = this.clusterId === null || this.clusterId === hello.cluster_id;
    this.clusterId = hello.cluster_id;
    this.staleAfterMs = hello.stale_after_ms;
    if (sameCluster && hello.protocol_version === 1) return true;
    for (const copy of this.copies.values()) {
      copy.row = null;
      copy.group = { proof: NO_PROOF };
      copy.refusal = hello.protocol_version === 1 ? null : `unsupported protocol_version ${hello.protocol_version}`;
    }
    this.disconnect();
    return false;
  }

  private getGroup(name: string): { proof: Proof } {
    const group = this.groups.get(name) ?? { proof: NO_PROOF };
    this.groups.set(name, group);
    return group;
  }
}
