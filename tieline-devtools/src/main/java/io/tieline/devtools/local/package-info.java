/** A cluster of one process per node on loopback, whose state is a directory. */
package io.tieline.devtools.local;
