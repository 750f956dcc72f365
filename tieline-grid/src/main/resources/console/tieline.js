// The Tieline client for browsers and Node.js. The console's tieline.js is compiled from src/tieline.ts by `npm run build`.
const NO_PROOF = { time_ms: null, reason: "owner_unreachable" };
const DRIFT_FACTOR = 1.002;
const UPTIME_RESOLUTION_MS = 10;
const SILENCE_TIMEOUT_MS = 1000;
const CONNECT_TIMEOUT_MS = 2000;
const REQUEST_TIMEOUT_MS = 10_000;
const HEALTH_CHECK_INTERVAL_MS = 500;
const FOLLOW_WAIT_MS = 4000;
const FOLLOW_RETRY_DELAY_MS = 1000;
/** At three bytes per character, a frame stays within the 64 KiB that every node accepts. */
const REQUEST_FRAME_CHARACTERS = 16 << 10;
const REFUSAL_RETRY_DELAY_MS = 1000;
/** Linux's uptime includes sleep and never steps. A browser has no such clock. */
const nodeProcess = globalThis.process;
const operatingSystem = nodeProcess?.platform === "linux" ? nodeProcess.getBuiltinModule?.("node:os") : undefined;
function isRefusal(error) {
    const status = error.cause;
    return typeof status === "number" && status >= 400 && status < 500 && ![408, 429].includes(status);
}
function createEventPath(parameters) {
    const entries = Object.entries(parameters).filter(([, value]) => value !== undefined && value !== null);
    return `/v1/events?${new URLSearchParams(entries.map(([name, value]) => [name, String(value)]))}`;
}
function checkUrl(text, hasToken) {
    const { protocol, hostname } = new URL(text);
    if (protocol !== "http:" && protocol !== "https:")
        throw new Error(`each of urls must start with http:// or https://, got "${text}"`);
    if (hasToken && protocol === "http:" && !/^(localhost|127(\.\d+){3}|\[::1\])$/.test(hostname))
        throw new Error(`a token requires https:// unless the host is loopback, got "${text}"`);
}
/** Returns the values of Sec-WebSocket-Protocol, the only header that a browser can set on a WebSocket. */
function listSubprotocols(token) {
    if (!token)
        return [];
    const digits = Array.from(new TextEncoder().encode(token.trim()), (byte) => byte.toString(16).padStart(2, "0"));
    return ["tieline", `tieline.token.${digits.join("")}`];
}
/** Never goes back, and includes the time that the machine slept. */
class Clock {
    monotonicMs = performance.now();
    skippedMs = 0;
    wallMs = Date.now();
    uptimeOffsetMs = this.readUptimeOffsetMs();
    uptimeReadMs = this.monotonicMs;
    readUptimeOffsetMs() {
        return operatingSystem ? operatingSystem.uptime() * 1000 - performance.now() : 0;
    }
    /** Returns an upper bound of the sleep that the uptime has gained since the last nonzero result. */
    measureSleepMs() {
        const gainMs = this.readUptimeOffsetMs() - this.uptimeOffsetMs;
        if (gainMs <= 2 * UPTIME_RESOLUTION_MS)
            return 0;
        this.uptimeOffsetMs += gainMs;
        return gainMs + UPTIME_RESOLUTION_MS;
    }
    readMs() {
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
    options;
    urls;
    clock = new Clock();
    copies = new Map();
    /** When to send each subscription again that the present connection has refused, in ascending order. */
    retryTimesMs = new Map();
    groups = new Map();
    socket = null;
    timer;
    /** True from the creation of a WebSocket until it opens. */
    handshakeIncomplete = false;
    checkingHealth = false;
    socketUrlIndex = 0;
    requestUrlIndex = 0;
    nextId = 1;
    deadlineMs = 0;
    lastFrameMs = -Infinity;
    staleAfterMs = 1000;
    clusterId = null;
    constructor(urls, options = {}) {
        this.options = options;
        this.urls = [urls].flat();
        if (this.urls.length === 0)
            throw new Error("urls must name at least one node");
        for (const url of this.urls)
            checkUrl(url, Boolean(options.token));
    }
    /** Opens a link to `view`, such as "region/R1". `listener` runs after each new version; staleness needs no message, so poll `read` too. */
    subscribe(view, listener = () => { }) {
        const id = this.nextId++;
        const copy = {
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
        this.sendSubscriptions([id]);
        return {
            read: () => this.readCopy(copy),
            close: () => {
                copy.group = { proof: copy.group.proof };
                if (this.copies.delete(id))
                    this.send([{ type: "unsubscribe", id }]);
                if (this.copies.size === 0)
                    this.close();
            },
        };
    }
    /** Returns whether the node has sent a frame within the last second. */
    isConnected() {
        return this.clock.readMs() - this.lastFrameMs < SILENCE_TIMEOUT_MS;
    }
    /** Posts events. Resending those with the result "retry", or all after an exception, is always safe. */
    async postEvents(collection, events) {
        const result = await this.request(`/v1/${encodeURIComponent(collection)}`, JSON.stringify(events));
        // A node that is cut off from the owners answers "retry" for as long as it is used.
        if (result.errors.some((error) => error.result === "retry"))
            this.requestUrlIndex++;
        return result;
    }
    /** Reads one page of the event log. */
    readEvents(query = {}) {
        return this.request(createEventPath(query));
    }
    /**
     * Yields the pages of the event log as it grows; an empty one at least every few seconds while a node answers.
     * It retries until `signal` is aborted, and throws only a refusal. Store `next_cursor` to resume later.
     */
    async *followEvents(query = {}, signal) {
        let probing = false;
        let probeCount = 0;
        for (let cursor = query.cursor; !signal?.aborted;) {
            const path = createEventPath({ ...query, cursor, wait_ms: FOLLOW_WAIT_MS });
            const page = await this.request(path).catch((error) => {
                if (isRefusal(error))
                    throw error;
                return new Promise((resolve) => setTimeout(resolve, FOLLOW_RETRY_DELAY_MS, null));
            });
            if (page === null || signal?.aborted)
                continue;
            cursor = page.next_cursor;
            if (page.unreachable_sites.length > 0 && this.urls.length > 1 && !probing) {
                probing = true;
                void this.probeNode(probeCount++, createEventPath({ ...query, cursor }), page).finally(() => {
                    probing = false;
                });
            }
            yield page;
        }
    }
    /** Moves to another node if that reaches more sites than `page` has. Its timeout delays no page. */
    async probeNode(probeNumber, path, page) {
        const index = this.requestUrlIndex + 1 + (probeNumber % (this.urls.length - 1));
        const other = await this.sendRequest(this.createUrl(path, index)).catch(() => null);
        if (other !== null && other.unreachable_sites.length < page.unreachable_sites.length)
            this.requestUrlIndex = index;
    }
    /**
     * Sends a GET request, or a POST with `body`, and tries each node at most once until one serves or refuses it.
     * Throws on a problem reply, with the HTTP status as the error's cause and the body as its `problem`.
     * A dispatcher's action goes to the next node only if it has had no effect.
     */
    async request(path, body) {
        const firstIndex = this.requestUrlIndex;
        const lastIndex = firstIndex + this.urls.length - 1;
        for (let index = firstIndex;; index++) {
            try {
                const content = await this.sendRequest(this.createUrl(path, index), body);
                // A long poll must not undo a move that happened while it waited.
                if (index !== firstIndex)
                    this.requestUrlIndex = index;
                return content;
            }
            catch (error) {
                const isAction = body !== undefined && path.startsWith("/v1/rules/");
                const mayHaveEffect = isAction && error.problem?.result !== "refused";
                if (isRefusal(error) || mayHaveEffect || index === lastIndex)
                    throw error;
            }
        }
    }
    async sendRequest(url, body) {
        // fetch would quote an invalid header value in its exception.
        if (/[^ -~]/.test(this.options.token?.trim() ?? ""))
            throw new Error("token must consist of printable ASCII characters", { cause: 401 });
        const headers = body === undefined ? {} : { "Content-Type": "application/json" };
        if (this.options.token)
            headers.Authorization = `Bearer ${this.options.token.trim()}`;
        const response = await fetch(url, {
            method: body === undefined ? "GET" : "POST",
            headers,
            body,
            redirect: "error",
            signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
        });
        const content = await response.json().catch(() => null);
        // An ingest reply has its results with the statuses 422 and 503 too.
        if (content !== null && (response.ok || content.saved_count !== undefined))
            return content;
        const message = content?.detail ?? `${url} answered with status ${response.status} and no Tieline reply`;
        throw Object.assign(new Error(message, { cause: response.status }), { problem: content });
    }
    /** Ends all subscriptions. Their copies stay readable and turn stale. */
    close() {
        clearInterval(this.timer);
        this.timer = undefined;
        this.copies.clear();
        this.disconnect();
    }
    createUrl(path, urlIndex) {
        return new URL(path, this.urls[urlIndex % this.urls.length]);
    }
    readCopy({ view, row, group, refusal }) {
        const proof = row ? group.proof : NO_PROOF;
        const nowMs = this.clock.readMs();
        const computeAgeMs = (timeMs) => timeMs === null ? null : Math.ceil((nowMs - timeMs) * DRIFT_FACTOR);
        const isExpired = (ageMs) => ageMs === null || ageMs > this.staleAfterMs;
        const ageMs = computeAgeMs(proof.time_ms);
        const hasFeeds = proof.feed_time_ms !== undefined;
        const feedAgeMs = computeAgeMs(proof.feed_time_ms ?? null);
        const estimatedAgeMs = proof.estimated_unix_ms ? Math.max(0, Date.now() - proof.estimated_unix_ms) : null;
        let reason = null;
        let degradedReason = null;
        if (row?.topology_changing)
            reason = "topology_changing";
        else if (row?.feed_status === "stale")
            reason = "feed_behind";
        else if (!row || isExpired(ageMs))
            reason = refusal ?? (this.isConnected() ? proof.reason : NO_PROOF.reason);
        else if (row.feed_status === "degraded" || (hasFeeds && isExpired(feedAgeMs)))
            degradedReason = "feed_behind";
        else if (row.degraded)
            degradedReason = "sources_silent";
        return {
            view,
            version: row?.version ?? null,
            status: reason ? "stale" : degradedReason ? "degraded" : "fresh",
            reason,
            degraded_reason: degradedReason,
            age_ms: reason === "feed_behind" && hasFeeds ? feedAgeMs : ageMs,
            feed_age_ms: hasFeeds ? (feedAgeMs ?? estimatedAgeMs) : null,
            estimated_age_ms: estimatedAgeMs,
            value: row?.value ?? null,
        };
    }
    checkConnection() {
        if (this.checkingHealth || (this.socket !== null && this.clock.readMs() <= this.deadlineMs))
            return;
        this.socketUrlIndex++;
        // A page can send HTTP requests only to its own origin.
        const isOwnOrigin = this.urls.every((url) => new URL(url).origin === globalThis.location?.origin);
        if (this.handshakeIncomplete && isOwnOrigin)
            void this.connectWhenHealthy();
        else
            this.connect();
    }
    /** A browser delays each WebSocket by more after every failed one, up to a minute. Failed HTTP requests cause no delay. */
    async connectWhenHealthy() {
        this.disconnect();
        this.checkingHealth = true;
        const options = { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS), priority: "high" };
        const response = await fetch(this.createUrl("/healthz", 0), options).catch(() => null);
        // A proxy answers 5xx for a node that is down, and may answer 4xx for a path that it does not forward.
        if (response === null || response.status >= 500)
            await new Promise((resolve) => setTimeout(resolve, HEALTH_CHECK_INTERVAL_MS));
        else if (this.timer !== undefined && this.socket === null)
            this.connect(REQUEST_TIMEOUT_MS);
        this.checkingHealth = false;
    }
    connect(timeoutMs = CONNECT_TIMEOUT_MS) {
        this.disconnect();
        const url = this.createUrl("/v1/links", this.socketUrlIndex);
        url.protocol = url.protocol.replace("http", "ws");
        if (this.options.intervalMs)
            url.searchParams.set("interval_ms", String(this.options.intervalMs));
        const socket = new (this.options.WebSocket ?? WebSocket)(url, listSubprotocols(this.options.token));
        this.socket = socket;
        this.groups = new Map();
        this.retryTimesMs.clear();
        this.deadlineMs = this.clock.readMs() + timeoutMs;
        this.handshakeIncomplete = true;
        socket.onopen = () => {
            this.handshakeIncomplete = false;
            this.send([{ type: "credit", token_ms: this.clock.readMs() }]);
            this.sendSubscriptions(this.copies.keys());
        };
        socket.onmessage = (event) => this.applyFrame(JSON.parse(event.data));
        socket.onerror = () => { };
        socket.onclose = () => this.disconnect();
    }
    /** Sends few frames, because a node answers each frame that has a refused subscription with a frame. */
    sendSubscriptions(ids) {
        let messages = [];
        let length = 0;
        for (const id of ids) {
            const copy = this.copies.get(id);
            this.retryTimesMs.delete(id);
            if (!copy)
                continue;
            const message = {
                type: "subscribe",
                id,
                view: copy.view,
                version: copy.row?.version,
                history_id: copy.historyId,
            };
            messages.push(message);
            length += JSON.stringify(message).length;
            if (length >= REQUEST_FRAME_CHARACTERS) {
                this.send(messages);
                messages = [];
                length = 0;
            }
        }
        if (messages.length > 0)
            this.send(messages);
    }
    *listDueRetries() {
        for (const [id, timeMs] of this.retryTimesMs) {
            if (timeMs > this.lastFrameMs)
                return;
            yield id;
        }
    }
    disconnect() {
        if (this.socket) {
            this.socket.onopen = this.socket.onmessage = this.socket.onclose = null;
            this.socket.close();
            this.socket = null;
        }
    }
    send(messages) {
        if (this.socket && this.socket.readyState === this.socket.OPEN)
            this.socket.send(JSON.stringify(messages));
    }
    applyFrame(messages) {
        this.lastFrameMs = this.clock.readMs();
        this.deadlineMs = this.lastFrameMs + SILENCE_TIMEOUT_MS;
        const changed = new Set();
        for (const message of messages) {
            if (message.type === "hello") {
                if (!this.acceptHello(message))
                    return;
            }
            else if (message.type === "proof") {
                this.getGroup(message.group).proof = message;
            }
            else if (message.type === "credit_request") {
                this.send([{ type: "credit", id: message.id, token_ms: this.clock.readMs() }]);
            }
            else {
                const copy = this.copies.get(message.id ?? -1);
                if (copy && message.type === "link") {
                    copy.historyId = message.history_id ?? copy.historyId;
                    copy.group = message.group === null ? { proof: copy.group.proof } : this.getGroup(message.group);
                    if (message.group !== null)
                        copy.refusal = null;
                }
                else if (copy && message.type === "error") {
                    if (copy.refusal !== message.message)
                        changed.add(copy);
                    copy.refusal = message.message;
                    this.retryTimesMs.set(message.id ?? -1, this.lastFrameMs + REFUSAL_RETRY_DELAY_MS);
                }
                else if (copy && ["row", "gone"].includes(message.type)) {
                    copy.row = message.type === "row" ? message : null;
                    copy.refusal = message.type === "row" ? null : "not_found";
                    changed.add(copy);
                }
            }
        }
        this.sendSubscriptions(this.listDueRetries());
        for (const copy of changed)
            copy.listener();
    }
    /** Versions of another cluster are not comparable, so its connection starts again without copies. */
    acceptHello(hello) {
        const sameCluster = this.clusterId === null || this.clusterId === hello.cluster_id;
        this.clusterId = hello.cluster_id;
        this.staleAfterMs = hello.stale_after_ms;
        if (sameCluster && hello.protocol_version === 1)
            return true;
        for (const copy of this.copies.values()) {
            copy.row = null;
            copy.group = { proof: NO_PROOF };
            copy.refusal = hello.protocol_version === 1 ? null : `unsupported protocol_version ${hello.protocol_version}`;
        }
        this.disconnect();
        return false;
    }
    getGroup(name) {
        const group = this.groups.get(name) ?? { proof: NO_PROOF };
        this.groups.set(name, group);
        return group;
    }
}
