package io.tieline.api;

/**
 * One application field of an event, with its inclusive range. An absent field is {@link
 * ActorSchema#NULL}.
 */
public record EventField(String name, boolean required, long minimum, long maximum) {}
