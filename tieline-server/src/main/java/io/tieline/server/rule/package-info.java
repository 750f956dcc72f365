/** The rule file, and the JSON and HTTP side of rules. */
package io.tieline.server.rule;
