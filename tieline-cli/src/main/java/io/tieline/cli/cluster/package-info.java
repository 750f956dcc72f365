/** The {@code cluster} commands, which create, inspect and resize a deployment. */
package io.tieline.cli.cluster;
