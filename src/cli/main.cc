#include "cli/commands.h"

int main(int argc, char** argv) {
  return tidewave::cli::run(argc, argv);
}
