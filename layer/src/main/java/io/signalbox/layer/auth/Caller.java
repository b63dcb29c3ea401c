package io.signalbox.layer.auth;

/** On whose behalf an operation runs. */
public record Caller(long session, Credentials credentials) {}
