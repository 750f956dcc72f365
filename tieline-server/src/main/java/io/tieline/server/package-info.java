/** The node process: it joins the deterministic core to sockets, a disk and HTTP. */
package io.tieline.server;
