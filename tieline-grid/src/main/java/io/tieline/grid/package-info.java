/** The meter application, built on the public API alone. */
package io.tieline.grid;
