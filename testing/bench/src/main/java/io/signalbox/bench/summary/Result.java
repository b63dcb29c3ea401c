package io.signalbox.bench.summary;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * One run, as its {@code --output} file has it.
 *
 * @param label results that share one are repeats of each other
 */
record Result(String label, JsonObject json) {
  static final String OFFERED = "offeredPerSecond";
  static final String HIGHEST = "highestPerSecond";

  /** Reads FILE or LABEL=FILE. */
  static final class Reader implements ITypeConverter<Result> {
    @Override
    public Result convert(String argument) {
      int split = Files.exists(Path.of(argument)) ? -1 : argument.indexOf('=');
      Path file = Path.of(argument.substring(split + 1));
      try {
        if (JsonParser.parseString(Files.readString(file)) instanceof JsonObject json
            && json.keySet().containsAll(List.of("workload", "stages", "wrongAnswers"))) {
          return new Result(split < 0 ? argument : argument.substring(0, split), json);
        }
      } catch (IOException failure) {
        throw new TypeConversionException("cannot read " + file + " (" + failure + ")");
      } catch (JsonParseException _) {
        // It is told the same as any other file that no run wrote.
      }
      throw new TypeConversionException(file + " is not the --output of a run");
    }
  }

  String workload() {
    return json.get("workload").getAsString();
  }

  long wrongAnswers() {
    return json.get("wrongAnswers").getAsLong();
  }

  /** The stages that were measured, in their order. */
  List<JsonObject> stages() {
    return allStages().stream().filter(stage -> !stage.has(HIGHEST)).toList();
  }

  /** The rate that a search found, which is zero if none held. */
  Optional<Integer> highestRate() {
    return allStages().stream()
        .filter(stage -> stage.has(HIGHEST))
        .map(stage -> stage.get(HIGHEST).getAsInt())
        .findAny();
  }

  /** The stage in which a search's highest rate held. */
  Optional<JsonObject> highestStage() {
    return stages().reversed().stream()
        .filter(stage -> stage.has(OFFERED))
        .filter(stage -> highestRate().equals(Optional.of(stage.get(OFFERED).getAsInt())))
        .findFirst();
  }

  /** The last stage of that name. */
  Optional<JsonObject> stage(String name) {
    return stages().reversed().stream().filter(stage -> nameOf(stage).equals(name)).findFirst();
  }

  static String nameOf(JsonObject stage) {
    return stage.get("name").getAsString();
  }

  private List<JsonObject> allStages() {
    return json.getAsJsonArray("stages").asList().stream()
        .map(JsonElement::getAsJsonObject)
        .toList();
  }
}
