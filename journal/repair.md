# Repair
