/** Input files of the grid application. */
package io.tieline.testkit.grid;
