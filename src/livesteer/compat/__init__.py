"""What it takes to repeat the commands of earlier releases as they ran."""
