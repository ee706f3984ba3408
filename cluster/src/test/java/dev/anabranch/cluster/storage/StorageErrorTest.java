package dev.anabranch.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

class StorageErrorTest {
  @Test
  void callThatMeetsAFullDiskIsUnavailable() {
    var failure = new UncheckedIOException(new IOException("No space left on device"));

    assertThat(ApiException.fromFailure(new CompletionException(failure)).getCode())
        .isEqualTo(Code.UNAVAILABLE);
  }
}
