/**
 * The workload, and the record of what clients sent and received. Times are milliseconds on the
 * verifier's one monotonic clock, rounded down.
 */
package io.tieline.testkit.verification.history;
