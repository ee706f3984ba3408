package dev.anabranch.server.api.frontend;

import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.partition.Confirmations;

/** Knows whether any attempt of one call can have written. A leader knows only its own attempt. */
final class AttemptEffects {
  private boolean mayHaveWritten;

  /** Returns {@code error}, without a claim of no effect that an earlier attempt can contradict. */
  ApiException recordFailure(ApiException error) {
    String message = error.getStatus().getMessage();
    if (!message.endsWith(Confirmations.NO_EFFECT_SUFFIX)) {
      mayHaveWritten = true;
      return error;
    }
    return mayHaveWritten
        ? new ApiException(error.getCode(), message.replace(Confirmations.NO_EFFECT_SUFFIX, ""))
        : error;
  }
}
