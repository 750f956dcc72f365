/** The {@code verify} commands, which check the promises under random faults. */
package io.tieline.cli.verify;
