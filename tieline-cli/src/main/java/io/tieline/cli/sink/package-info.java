/** The commands that copy views and events into other systems. */
package io.tieline.cli.sink;
