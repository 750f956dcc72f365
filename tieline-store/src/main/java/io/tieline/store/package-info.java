/**
 * Rows of 64-bit values by series: their immutable segments, the catalog that lists a stream's
 * segments, and the index of its unsealed rows. Nothing here knows what a series or a row stands
 * for. See docs/history.md and docs/formats/store.md.
 */
package io.tieline.store;
