# Past the CPU: dropping slots in the kernel

Figures to follow the last runs.
