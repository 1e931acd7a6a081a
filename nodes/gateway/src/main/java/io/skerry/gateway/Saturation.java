package io.skerry.gateway;

/** Which large writes would only wait in a gateway or be refused, so that parsing them is waste. */
public enum Saturation {
  NONE,
  BACK_FILL,
  ALL
}
