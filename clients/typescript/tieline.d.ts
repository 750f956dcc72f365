export type ViewValue = Readonly<Record<string, number | null>>;
/** One read of a copy. `version` and `value` are null until a row arrives, and while the view does not exist. */
export interface View {
    view: string;
    version: number | null;
    status: "fresh" | "degraded" | "stale";
    reason: string | null;
    degraded_reason: "feed_behind" | "sources_silent" | null;
    age_ms: number | null;
    feed_age_ms: number | null;
    estimated_age_ms: number | null;
    value: ViewValue | null;
}
export interface IngestResult {
    saved_count: number;
    duplicate_count: number;
    /** Saved events that were not backfill, and did not become the newest of their source. */
    not_shown_count: number;
    errors: {
        index: number;
        result: "retry" | "rejected";
        reason: string;
        message?: string;
    }[];
}
export interface RecordedEvent {
    id: string;
    type: string;
    view: string;
    /** A source's view. */
    parent: string | null;
    site: string;
    unix_ms: number;
    recorded_unix_ms: number;
    value: Readonly<Record<string, number | boolean | string>>;
}
export interface EventPage {
    events: RecordedEvent[];
    next_cursor: string;
    has_more: boolean;
    /** Events after the request's cursor may have expired or been rolled back. */
    gap: boolean;
    /** Their events are on later pages. */
    unreachable_sites: string[];
}
/** The parameters of `GET /v1/events`. */
export interface EventQuery {
    view?: string;
    type?: string | string[];
    view_type?: string | string[];
    from_unix_ms?: number;
    to_unix_ms?: number;
    order?: "oldest_first" | "newest_first";
    limit?: number;
    cursor?: string | null;
}
export interface ClientOptions {
    /** Requires each URL to be https:// or loopback. */
    token?: string;
    /** The minimum time between updates, at most 500. */
    intervalMs?: number;
    /** Node.js before 22 has no global WebSocket; pass that of the `ws` package. */
    WebSocket?: new (url: URL, protocols: string[]) => {
        readonly OPEN: number;
        readonly readyState: number;
        onopen: unknown;
        onmessage: unknown;
        onerror: unknown;
        onclose: unknown;
        send(data: string): void;
        close(): void;
    };
}
export interface Subscription {
    /** Returns the copy with its status and age at this moment. */
    read(): View;
    close(): void;
}
/** Reads and writes through any of the given nodes, and moves to the next one when a node fails. */
export declare class Client {
    private readonly options;
    private readonly urls;
    private readonly clock;
    private readonly copies;
    /** When to send each subscription again that the present connection has refused, in ascending order. */
    private readonly retryTimesMs;
    private groups;
    private socket;
    private timer;
    /** True from the creation of a WebSocket until it opens. */
    private handshakeIncomplete;
    private checkingHealth;
    private socketUrlIndex;
    private requestUrlIndex;
    private nextId;
    private deadlineMs;
    private lastFrameMs;
    private staleAfterMs;
    private clusterId;
    constructor(urls: string | string[], options?: ClientOptions);
    /** Opens a link to `view`, such as "region/R1". `listener` runs after each new version; staleness needs no message, so poll `read` too. */
    subscribe(view: string, listener?: (view: View) => void): Subscription;
    /** Returns whether the node has sent a frame within the last second. */
    isConnected(): boolean;
    /** Posts events. Resending those with the result "retry", or all after an exception, is always safe. */
    postEvents(collection: string, events: object[]): Promise<IngestResult>;
    /** Reads one page of the event log. */
    readEvents(query?: EventQuery): Promise<EventPage>;
    /**
     * Yields the pages of the event log as it grows; an empty one at least every few seconds while a node answers.
     * It retries until `signal` is aborted, and throws only a refusal. Store `next_cursor` to resume later.
     */
    followEvents(query?: Omit<EventQuery, "order">, signal?: AbortSignal): AsyncGenerator<EventPage>;
    /** Moves to another node if that reaches more sites than `page` has. Its timeout delays no page. */
    private probeNode;
    /**
     * Sends a GET request, or a POST with `body`, and tries each node at most once until one serves or refuses it.
     * Throws on a problem reply, with the HTTP status as the error's cause and the body as its `problem`.
     * A dispatcher's action goes to the next node only if it has had no effect.
     */
    request<T>(path: string, body?: string): Promise<T>;
    private sendRequest;
    /** Ends all subscriptions. Their copies stay readable and turn stale. */
    close(): void;
    private createUrl;
    private readCopy;
    private checkConnection;
    /** A browser delays each WebSocket by more after every failed one, up to a minute. Failed HTTP requests cause no delay. */
    private connectWhenHealthy;
    private connect;
    /** Sends few frames, because a node answers each frame that has a refused subscription with a frame. */
    private sendSubscriptions;
    private listDueRetries;
    private disconnect;
    private send;
    private applyFrame;
    /** Versions of another cluster are not comparable, so its connection starts again without copies. */
    private acceptHello;
    private getGroup;
}
