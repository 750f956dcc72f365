/** Primitive encodings that frames, log entries and snapshots share. */
package io.tieline.runtime.wire;
