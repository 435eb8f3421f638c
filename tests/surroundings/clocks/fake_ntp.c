/* Preloaded into a program, this answers adjtimex in place of the kernel, which it never calls.
   Each answer is the next line of $NTP_STATES, and is copied to standard output. */
#include <stdio.h>
#include <stdlib.h>
#include <sys/timex.h>

int adjtimex(struct timex *state) {
    static FILE *states;
    char line[100];
    if (!states) states = fopen(getenv("NTP_STATES"), "r");
    if (state->modes != 0 || !fgets(line, sizeof line, states)) exit(99);
    sscanf(line, "%d %ld %ld %ld", &state->status, &state->offset, &state->esterror, &state->maxerror);
    fputs(line, stdout);
    fflush(stdout);
    return state->status & STA_UNSYNC ? TIME_ERROR : TIME_OK;
}
