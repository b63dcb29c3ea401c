package io.signalbox.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

@SuppressWarnings("FutureReturnValueIgnored")
class FrameSplitterTest {
  private final FrameWriter frames = new FrameWriter();

  @Test
  void noPieceGoesOnAfterTheEndOfAFrame() {
    var channel = new EmbeddedChannel(new FrameSplitter());
    List<Integer> ends = new ArrayList<>();
    for (int i = 0; i < 3000; i++) {
      frames.add(ByteBuffer.allocate(i % 90), ByteBuffer.allocate(i % 1000 == 0 ? 150_000 : 0));
      ends.add((int) frames.bytes());
    }

    while (frames.bytes() > 0) {
      channel.writeAndFlush(frames.takeBatch(ByteBufAllocator.DEFAULT));
    }
    channel.runPendingTasks();

    List<Integer> cuts = new ArrayList<>(List.of(0));
    while (channel.readOutbound() instanceof ByteBuf piece) {
      cuts.add(cuts.getLast() + piece.readableBytes());
      piece.release();
    }
    assertThat(cuts).containsAll(ends).endsWith(ends.getLast());
  }

  @Test
  void whatAPeerDoesNotReadStaysPackedAndIsFreedWithTheSocket() {
    var deaf =
        new ChannelOutboundHandlerAdapter() {
          @Override
          public void flush(ChannelHandlerContext context) {}
        };
    var channel = new EmbeddedChannel(deaf, new FrameSplitter());
    for (int i = 0; i < 3000; i++) {
      frames.add(ByteBuffer.allocate(16), FrameWriter.NO_BODY);
    }
    ByteBuf batch = frames.takeBatch(ByteBufAllocator.DEFAULT);

    ChannelFuture written = channel.writeAndFlush(batch);
    assertThat(batch.readableBytes()).isGreaterThan(2900 * 20);

    channel.close();
    channel.runPendingTasks();
    assertThat(written.cause()).isNotNull();
    assertThat(batch.refCnt()).isZero();
  }
}
