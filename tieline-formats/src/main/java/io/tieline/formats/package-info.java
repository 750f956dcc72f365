/** Readers that turn CSV, JSON and JSON Lines into events, for HTTP, connectors and files. */
package io.tieline.formats;
