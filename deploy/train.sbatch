#!/bin/bash
#SBATCH --nodes=4 --exclusive --mem=0
#SBATCH --requeue --no-kill --open-mode=append
srun --no-kill chainps run --run-dir run -- python train.py
