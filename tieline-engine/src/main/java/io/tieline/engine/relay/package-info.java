/** A node's part in links: it relays rows, holds pinned views and chooses its routes. */
package io.tieline.engine.relay;
