/** The {@code server} command. */
package io.tieline.cli.node;
