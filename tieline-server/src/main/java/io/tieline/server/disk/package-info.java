/** The data directory on real files. */
package io.tieline.server.disk;
