/**
 * The segment files of one node: writing, searching, verifying and deleting them, and copying them
 * from other nodes. Unless stated otherwise, methods and callbacks run on the event loop.
 */
package io.tieline.store.file;
