/** Marks the assertions that the README's known issues are expected to fail. */
package io.tieline.testkit.issue;
