/**
 * Load-shedding rules: thresholds on a view, evaluated at its owner, whose commands are committed
 * before they are sent.
 */
package io.tieline.engine.rule;
