/**
 * Sources that copy events from a broker, and acknowledge there only what the cluster has answered.
 */
package io.tieline.connectors;
