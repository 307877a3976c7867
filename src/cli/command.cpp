#include "cli/command.h"

#include <absl/strings/str_replace.h>

#include <CLI/CLI.hpp>
#include <charconv>
#include <cstdio>

#include "common/release.h"
#include "common/units.h"

namespace ldfs::cli {
namespace {

constexpr int kFailureExitStatus = 1;
constexpr int kUsageExitStatus = 2;

template <typename T>
StatusOr<T> parse_number(std::string_view text) {
  T value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error == std::errc::result_out_of_range) return make_error(EINVAL, "{} is too large", text);
  if (error != std::errc() || end != text.end()) {
    return make_error(EINVAL, "{:?} is not a {}", text,
                      std::is_unsigned_v<T> ? "non-negative integer" : "number");
  }
  return value;
}

template <typename T, typename Parser>
CLI::Option* add_parsed_option(CLI::App& app, const std::string& name, T* variable, Parser parse,
                               const std::string& description) {
  const auto assign = [=](const std::string& text) {
    const StatusOr<T> value = parse(text);
    if (!value.ok()) throw CLI::ValidationError(name, get_message(value.status()));
    *variable = *value;
  };
  return app.add_option_function<std::string>(name, assign, description);
}

// CLI11's own conversion reads "010" as octal and "-1" as the largest unsigned value.
template <typename T>
CLI::Option* add_typed_option(CLI::App& app, const std::string& name, T* variable,
                              const std::string& description) {
  return add_parsed_option(app, name, variable, parse_number<T>, description)
      ->type_name("N")
      ->default_str(*variable == 0 ? "" : fmt::format("{}", *variable));
}

CLI::Option* add_typed_option(CLI::App& app, const std::string& name, std::string* variable,
                              const std::string& description) {
  CLI::Option* option = app.add_option(name, *variable, description)->default_str(*variable);
  return option->get_positional() ? option->type_name("") : option;
}

CLI::Option* add_typed_option(CLI::App& app, const std::string& name,
                              std::vector<std::string>* variable, const std::string& description) {
  CLI::Option* option = app.add_option(name, *variable, description);
  // With extra arguments allowed, CLI11 splits a value such as "[a,b]". A positional argument
  // instead consumes values up to its minimum count, which TakeAll does not enforce.
  option->allow_extra_args(false)->multi_option_policy(CLI::MultiOptionPolicy::TakeAll);
  if (!option->get_positional()) return option;
  constexpr int kUnlimited = CLI::detail::expected_max_vector_size;
  return option->expected(kUnlimited, kUnlimited)->type_name("");
}

std::string format_example(const std::string& example) {
  return "Example:\n  " + absl::StrReplaceAll(example, {{"\n", "\n  "}});
}

int report_status(const Status& status) {
  if (status.ok()) return 0;
  fmt::print(stderr, "ldfs: {}\n", get_message(status));
  return absl::IsInvalidArgument(status) ? kUsageExitStatus : kFailureExitStatus;
}

}  // namespace

Status make_usage_error(const std::string& message) { return absl::InvalidArgumentError(message); }

Option Option::set_required() { return Option(option_->required()->default_str("")); }

Option Option::set_range(int64_t minimum, int64_t maximum) {
  return Option(option_->check([=](const std::string& text) {
    const StatusOr<double> value = parse_number<double>(text);
    const bool is_in_range = value.ok() && *value >= static_cast<double>(minimum) &&
                             *value <= static_cast<double>(maximum);
    return is_in_range ? ""
                       : fmt::format("{:?} is not a number from {} to {}", text, minimum, maximum);
  }));
}

Option Option::set_choices(const std::vector<std::string>& choices) {
  return Option(option_->check(CLI::IsMember(choices)));
}

Option Option::set_value_name(const std::string& name) { return Option(option_->type_name(name)); }

bool Option::is_given() const { return option_->count() > 0; }

struct Command::Program {
  GlobalOptions options;
  std::vector<std::shared_ptr<void>> arguments;
  Action selected_action;
  CLI::App* selected_app = nullptr;

  void add_config_option(CLI::App& app) {
    app.add_option("--config", options.config_path,
                   "Configuration file (clients: else $LDFS_CONFIG, else /etc/ldfs/client.toml)")
        ->type_name("FILE");
  }

  Status run_action() const {
    if (options.is_json && selected_app->get_option_no_throw("--json") == nullptr) {
      return make_usage_error(fmt::format("{} has no --json output", selected_app->get_name()));
    }
    LDFS_RETURN_IF_ERROR(selected_action(options));
    return std::fflush(stdout) == 0 ? OkStatus() : make_system_error("write standard output");
  }
};

int Command::run_program(int argument_count, char** arguments, void (*add_commands)(Command)) {
  Program program;
  CLI::App app("ldfs: a cluster file system for shared-file checkpoints", "ldfs");
  try {
    app.set_version_flag("--version", "ldfs " + get_release().version);
    app.require_subcommand(0, 1);
    app.footer(
        format_example("ldfs cluster up demo\n"
                       "ldfs --config demo/client.toml put checkpoint.bin /checkpoint"));
    program.add_config_option(app);
    Command root(&program, &app);
    root.enable_json();
    add_commands(root);
    app.parse(argument_count, arguments);
    if (program.selected_action) return report_status(program.run_action());
    fmt::print(stderr, "{}", app.help());
    return kUsageExitStatus;
  } catch (const CLI::Success& request) {
    return app.exit(request);
  } catch (const CLI::ParseError& error) {
    return report_status(make_usage_error(fmt::format("{} (see --help)", error.what())));
  } catch (const std::system_error& error) {  // From std::filesystem and fmt::print.
    return report_status(make_status(error.code().value(), error.what()));
  }
}

Command Command::add_command(const std::string& name, const std::string& description,
                             const std::string& example) {
  return {program_, app_->add_subcommand(name, description)->footer(format_example(example))};
}

Command Command::get_command(const std::string& name) {
  return {program_, app_->get_subcommand(name)};
}

Option Command::add_option(const std::string& name, Variable variable,
                           const std::string& description) {
  return Option(std::visit(
      [&](auto* typed) { return add_typed_option(*app_, name, typed, description); }, variable));
}

Option Command::add_size_option(const std::string& name, uint64_t* bytes,
                                const std::string& description) {
  return Option(add_parsed_option(*app_, name, bytes, parse_size, description)
                    ->type_name("SIZE")
                    ->default_str(*bytes == 0 ? "" : std::to_string(*bytes)));
}

Option Command::add_duration_option(const std::string& name, Duration* duration,
                                    const std::string& description) {
  return Option(add_parsed_option(*app_, name, duration, parse_duration, description)
                    ->type_name("DURATION")
                    ->default_str(*duration == 0s ? "" : format_duration(*duration)));
}

Option Command::add_flag(const std::string& name, bool* is_set, const std::string& description) {
  return Option(app_->add_flag(name, *is_set, description));
}

void Command::enable_json() {
  add_flag("--json", &program_->options.is_json, "Print one JSON object on standard output");
}

void Command::set_action(Action action) {
  program_->add_config_option(*app_);
  app_->callback([program = program_, app = app_, action = std::move(action)] {
    program->selected_action = action;
    program->selected_app = app;
  });
}

void Command::keep_alive(std::shared_ptr<void> object) {
  program_->arguments.push_back(std::move(object));
}

}  // namespace ldfs::cli
