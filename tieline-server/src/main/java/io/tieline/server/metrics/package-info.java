/** A node's Prometheus metrics; see docs/monitoring.md. */
package io.tieline.server.metrics;
