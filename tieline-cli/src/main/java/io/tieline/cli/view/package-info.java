/** The commands that read views: {@code get}, {@code watch} and {@code explain}. */
package io.tieline.cli.view;
