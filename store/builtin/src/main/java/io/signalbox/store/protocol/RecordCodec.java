package io.signalbox.store.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.signalbox.contract.Key;
import io.signalbox.runtime.Invariant;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a tree of records into bytes and back: a record is its components in order, and one of a
 * sealed interface's records begins with its {@link Tag}. The records are the only definition of
 * the format, from which {@link RecordCompiler} makes code. {@code FormatTest} pins the bytes. Bad
 * input fails as in {@link Codec}.
 */
public final class RecordCodec<T> {
  private static final ClassValue<Format> FORMATS =
      new ClassValue<>() {
        @Override
        protected Format computeValue(Class<?> type) {
          return formatOfClass(type);
        }
      };

  private static final ClassValue<Integer> TAGS =
      new ClassValue<>() {
        @Override
        protected Integer computeValue(Class<?> record) {
          return record.getAnnotation(Tag.class).value();
        }
      };

  private final Class<T> type;
  private final Format format;

  /** A record, since the JIT compiler takes the fields of a constant one for constants too. */
  private record Pair(BiConsumer<ByteWriter, Object> writer, Function<ByteBuffer, Object> reader)
      implements Format {
    @Override
    public void put(ByteWriter out, Object value) {
      writer.accept(out, value);
    }

    @Override
    public Object get(ByteBuffer in) {
      return reader.apply(in);
    }
  }

  public RecordCodec(Class<T> type) {
    this.type = type;
    this.format = formatOf(type);
  }

  public ByteBuffer encode(T value) {
    ByteWriter out = new ByteWriter(96);
    encode(value, out);
    return out.finish();
  }

  public void encode(T value, ByteWriter out) {
    format.put(out, value);
  }

  /** Leaves the input's position alone. Buffers in the result share its bytes. */
  public T decode(ByteBuffer bytes) {
    ByteBuffer in = bytes.duplicate();
    T value = decodeNext(in);
    Codec.require(!in.hasRemaining(), "the end of the record");
    return value;
  }

  /** Moves the input's position past the record. */
  T decodeNext(ByteBuffer in) {
    try {
      return type.cast(format.get(in));
    } catch (IllegalArgumentException | BufferUnderflowException malformed) {
      throw malformed;
    } catch (RuntimeException refusedByAConstructor) {
      throw new IllegalArgumentException(
          "malformed input: " + refusedByAConstructor, refusedByAConstructor);
    }
  }

  private static Format formatOf(Type type) {
    if (type instanceof ParameterizedType generic) {
      Format element = formatOf(generic.getActualTypeArguments()[0]);
      return generic.getRawType() == Optional.class ? optionalOf(element) : listOf(element);
    }
    return FORMATS.get((Class<?>) type);
  }

  private static Format formatOfClass(Class<?> type) {
    if (type == long.class || type == Long.class) {
      return new Pair((out, value) -> Format.putLong(out, (Long) value), Format::getLong);
    } else if (type == int.class || type == Integer.class) {
      return new Pair((out, value) -> Format.putInt(out, (Integer) value), Format::getInt);
    } else if (type == boolean.class) {
      return new Pair((out, value) -> Format.putBoolean(out, (Boolean) value), Format::getBoolean);
    } else if (type == String.class) {
      return new Pair(
          (out, value) -> Codec.putValue(out, ((String) value).getBytes(UTF_8)),
          in -> new String(Codec.value(in), UTF_8));
    } else if (type == Key.class) {
      return new Pair((out, value) -> Codec.putKey(out, (Key) value), Codec::key);
    } else if (type == ByteBuffer.class) {
      return new Pair(
          (out, value) -> out.putNumber(((ByteBuffer) value).remaining()).put((ByteBuffer) value),
          Codec::slice);
    } else if (type.isRecord()) {
      return RecordCompiler.compile(type, RecordCodec::formatOf);
    }
    return type.isEnum() ? enumOf(type) : unionOf(type);
  }

  private static Format listOf(Format element) {
    Function<ByteBuffer, Object> reader = element::get;
    return new Pair(
        (out, value) -> {
          List<?> list = (List<?>) value;
          out.putNumber(list.size());
          for (Object each : list) {
            element.put(out, each);
          }
        },
        in -> Codec.list(Codec.number(in), in, reader));
  }

  private static Format optionalOf(Format element) {
    return new Pair(
        (out, value) -> {
          Format.putBoolean(out, ((Optional<?>) value).isPresent());
          ((Optional<?>) value).ifPresent(each -> element.put(out, each));
        },
        in -> Format.getBoolean(in) ? Optional.of(element.get(in)) : Optional.empty());
  }

  private static Format enumOf(Class<?> type) {
    List<Object> constants = List.of(type.getEnumConstants());
    Map<String, Tag> byName = new HashMap<>();
    Stream.of(type.getFields())
        .forEach(it -> byName.put(it.getName(), it.getAnnotation(Tag.class)));
    ToIntFunction<Object> tagOf = it -> requireNonNull(byName.get(((Enum<?>) it).name())).value();
    Function<ByteBuffer, Object> pick = byTag(constants, tagOf);
    return new Pair((out, value) -> out.putByte(tagOf.applyAsInt(value)), pick);
  }

  /** A record's code is made when it is first needed: a command uses few of them. */
  private static Format unionOf(Class<?> type) {
    Function<ByteBuffer, Class<?>> pick = byTag(recordsOf(type).distinct().toList(), TAGS::get);
    return new Pair(
        (out, value) ->
            FORMATS.get(value.getClass()).put(out.putByte(TAGS.get(value.getClass())), value),
        in -> FORMATS.get(pick.apply(in)).get(in));
  }

  private static Stream<Class<?>> recordsOf(Class<?> type) {
    return type.isRecord()
        ? Stream.of(type)
        : Arrays.stream(type.getPermittedSubclasses()).flatMap(RecordCodec::recordsOf);
  }

  /** What reads a tag, and gives the one of these that has it. */
  private static <V> Function<ByteBuffer, V> byTag(List<V> choices, ToIntFunction<V> tagOf) {
    List<@Nullable V> table =
        new ArrayList<@Nullable V>(Collections.<@Nullable V>nCopies(1 << Byte.SIZE, null));
    for (V choice : choices) {
      Invariant.check(table.set(tagOf.applyAsInt(choice), choice) == null, "a tag has one meaning");
    }
    return in -> Codec.requirePresent(table.get(Byte.toUnsignedInt(in.get())), "a known tag");
  }
}
