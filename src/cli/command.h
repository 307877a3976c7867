// Declares subcommands and their options. It hides CLI11, which is slow to compile.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <variant>
#include <vector>

#include "common/status.h"
#include "common/types.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
class Option;
}  // namespace CLI

namespace ldfs::cli {

// Options that every command accepts in any position.
struct GlobalOptions {
  std::string config_path;  // Empty without --config.
  bool is_json = false;     // Only commands that call enable_json() accept --json.
};

// An error is printed and gives exit status 1, or 2 if it comes from make_usage_error().
using Action = std::function<Status(const GlobalOptions&)>;

Status make_usage_error(const std::string& message);

// A handle to an option or a positional argument, valid until the action returns.
class Option {
 public:
  explicit Option(CLI::Option* option) : option_(option) {}

  Option set_required();
  // For numbers. Both bounds are inclusive.
  Option set_range(int64_t minimum, int64_t maximum);
  Option set_choices(const std::vector<std::string>& choices);
  // Sets the placeholder in the help text, such as "FILE".
  Option set_value_name(const std::string& name);
  bool is_given() const;

 private:
  CLI::Option* option_;
};

// A handle to a command, valid until the action returns.
class Command {
 public:
  using Variable = std::variant<std::string*, std::vector<std::string>*, uint16_t*, uint32_t*,
                                uint64_t*, int*, double*>;

  // Parses the arguments against the commands that `add_commands` declares, runs the selected
  // action and returns the exit status.
  static int run_program(int argument_count, char** arguments, void (*add_commands)(Command root));

  // `example` is one or more command lines, separated by newlines. A command without an action
  // requires a subcommand.
  Command add_command(const std::string& name, const std::string& description,
                      const std::string& example);
  Command get_command(const std::string& name);

  // Returns a new T that lives until the action returns, to hold the variables of options.
  template <typename T>
  T& create_arguments() {
    auto arguments = std::make_shared<T>();
    keep_alive(arguments);
    return *arguments;
  }

  // `name` is "--long", "-s,--long", or "NAME" for a positional argument. The variable's initial
  // value is the default. A list option takes one value each time that it is given; a positional
  // list takes all remaining arguments, including those after "--".
  Option add_option(const std::string& name, Variable variable, const std::string& description);
  Option add_size_option(const std::string& name, uint64_t* bytes, const std::string& description);
  Option add_duration_option(const std::string& name, Duration* duration,
                             const std::string& description);
  Option add_flag(const std::string& name, bool* is_set, const std::string& description);
  void enable_json();
  void set_action(Action action);

 private:
  struct Program;

  Command(Program* program, CLI::App* app) : program_(program), app_(app) {}
  void keep_alive(std::shared_ptr<void> object);

  Program* program_;
  CLI::App* app_;
};

}  // namespace ldfs::cli
