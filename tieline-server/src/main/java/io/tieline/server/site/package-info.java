/** The state of the links between sites, for operators. */
package io.tieline.server.site;
