/** The checks of a finished history. They do no I/O. */
package io.tieline.testkit.verification.check;
