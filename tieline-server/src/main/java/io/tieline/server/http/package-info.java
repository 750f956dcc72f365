/**
 * The HTTP interface. Handlers run on one Vert.x thread and reach the node only through tasks on
 * its event loop.
 */
package io.tieline.server.http;
