/** The {@code rules} commands. */
package io.tieline.cli.rule;
