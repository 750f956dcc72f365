/**
 * The replicated state of a partition's rules: their definitions, holds and decisions. It knows
 * nothing of the owner that evaluates them.
 */
package io.tieline.engine.rule.book;
