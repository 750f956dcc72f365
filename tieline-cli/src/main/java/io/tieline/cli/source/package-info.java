/** The commands that copy events from Kafka and MQTT. */
package io.tieline.cli.source;
